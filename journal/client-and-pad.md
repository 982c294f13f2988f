# A client for browsers, and an editor on Yjs

## The problem

The manual's rules for repeating a request fill a page, and each app's page had to follow them by itself. And no real library for shared editing had run on a cell.
Only the chosen designs were built.

## The client

| question | chosen | the other way, and why not |
| --- | --- | --- |
| What does a caller get when the tries run out? | An error that says the outcome is unknown, and has the key | The last answer. A 503 means "no effect, and never will", but only of its own try. After a lost answer it would be a wrong answer, and so would a 401 from a token that has expired meanwhile. |
| Is an app's own 503 tried again? | No | The cell has recorded it under the key, and would only repeat it. |
| When is the body made? | Once, as bytes | A `FormData` gets a new boundary each time, and the repeat would get 422. |
| Which clock bounds the tries? | The further of the wall clock and the steady one, to eight minutes | The steady one alone stands still while a laptop sleeps, and a repeat after the key's ten minutes would run again. |
| How is a stream resumed? | A parser of 50 lines, on `fetch` | `EventSource` takes no headers, gives up at a 503, and connects again after a stream that the app has completed. A library would be the package's first dependency, and it installs without a registry. |

The client cannot tell a handler's 4xx from one of `admit`. So after a lost try it calls both unknown, unless the answer is marked as replayed.

## The editor

- **Updates are stored as they came.** Storing what the document emits would drop an update that waits for another client's.
- **The page is bundled by an import, `browser:FILE`.** A build step of the example's own would not run under `sluice dev` or `sluice deploy`, and the bundler is in the command already.
- **Yjs hides a server's losses,** since a client that connects again sends all that the server lacks. So `TestThePadInABrowser` demands that the server closes no socket through the paste of 5 MB, the rollout,
  the rollback and the killed node. It then disconnects both pages, kills and wipes the node, and reads the document in a new page.

For the same reason, an open page undoes a restore of its document. The example says so.

## A header that is cut short

An independent tester (a model) closed the connection within the header of a 503, over plain HTTP. Chromium takes that for a whole answer with no body, and makes up the status 200 if the cut is in
the first nine bytes. So `send` reported a success. Node.js refuses such an answer, which is why no test had seen it.

Asking for any field at all would miss a 201 that is cut before its `Content-Length`, and asking for `Sluice-Node` would refuse a proxy's answers. A gateway writes the field that frames the body last.
So an empty answer without one now counts as a broken connection. In Chromium, all seven cuts that the tester had tried then ended in `UnknownOutcomeError`.
