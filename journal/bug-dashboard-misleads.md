# REST9: The dashboard hid errors, and showed names and notices that misled

**Found by** an independent tester (a model), in Chromium.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| "Only errors" said "0 errors". | The page sifted the last 200 lines. | Hosts and gateways pick the errors as they search. | `TestOnlyErrorsFindsThoseBehindManyOtherLines` |
| "Paused" outlasted a reload and a resume. | Only a timer ended it, which a reload lost. | A reload sets the timer again, and the notice ends when the fleet says otherwise. | `TestANoticeOfAPauseEndsWithThePause` |
| 422 was not charted. | No handler ran, and the node did answer, so neither count had it. | A node counts its own 4xx apart. They are clients' faults, so health and the gate ignore them. | `TestAReusedKeyIsChartedAndIsNoFaultOfTheRelease` |
| `alice` with a space after it looked like `alice`, and U+202E reversed the page's words. | Names were plain text. | A name with a space or an unseen character is quoted. Controls of direction are spelt out in all text. | `TestNoCellsNameLooksLikeAnothers` |

The three tests in the browser failed before the fix. The first count of 422 assumed that such a request was among the total already, and its test showed that it was not.

**Cost.** A field in reports and one in searches, which 0.4.0 ignores. Letters of different scripts that look alike still do.
