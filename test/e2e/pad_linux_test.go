package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/browser"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// padTypist types numbered words, with a slip after each letter. It notes each close of the socket that is not the client's own choice,
// since Yjs would send lost edits again on a new one.
const padTypist = `
	window.closes = [];
	provider.on('connection-close', event => event && closes.push(event.code));
	window.typed = '';
	window.startTyping = name => {
		let n = 0, left = '';
		const typing = setInterval(() => {
			if (!left && window.enough) return clearInterval(typing), window.stopped = true;
			left ||= name + n++ + ' ';
			view.dispatch(view.state.replaceSelection(left[0] + '#'));
			const at = view.state.selection.main.head;
			view.dispatch({changes: {from: at - 1, to: at}});
			typed += left[0];
			left = left.slice(1);
		}, 60);
	};
	window.pasted = Array.from({length: 50000}, (_, i) => ('é😀 line ' + i + ' ').padEnd(99, String(i))).join('\n');
	window.paste = () => {
		const clipboardData = new DataTransfer();
		clipboardData.setData('text/plain', pasted);
		view.dispatch({selection: {anchor: view.state.doc.line(2).from}});
		view.contentDOM.dispatchEvent(new ClipboardEvent('paste', {clipboardData, bubbles: true, cancelable: true}));
		view.dispatch({selection: {anchor: view.state.doc.length}});
	}`

func copyOfPad(t *testing.T) (dir, fleetFile string) {
	tsapp.Versions(t)
	dir = tsapp.New(t, "@codemirror", "lib0", "y-codemirror.next", "y-protocols", "y-websocket", "yjs")
	source := filepath.Join(tsapp.PackageDir(), "../examples/pad")
	for _, folder := range []string{"src", "page"} {
		testkit.Must(0, os.CopyFS(filepath.Join(dir, folder), os.DirFS(filepath.Join(source, folder))))
	}
	return dir, filepath.Join(source, "fleet.yaml")
}

// Two browsers type into a Yjs document, and one follows the agent, through a large paste, a rollout, a rollback and a killed node.
func TestThePadInABrowser(t *testing.T) {
	pad, fleetFile := copyOfPad(t)
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 2, StoreLatency: 30 * time.Millisecond})
	ada, bob := browser.Start(t), browser.Start(t)
	modelURL, nextCall := mockModel(t, c)
	c.Run("apply", "-f", fleetFile)
	c.Apply(fmt.Sprintf("name: pad\nlimits: {message: 16MiB}\nrollout: {watch: 0s, rehearse: 1s, compare: report, thresholds: {latencySlack: 30s}}\nenv: {MODEL_URL: %q}\n", modelURL))
	c.Run("deploy", "pad", pad, "--wait")
	_, port, _ := net.SplitHostPort(c.Rig.Gateway)
	open := func(tab *browser.Tab, user string) {
		tab.Open("http://pad.localhost:" + port + "/our%20plans/?user=" + user)
		tab.AwaitText("#people", user)
		tab.AwaitText("#status", "Connected")
		tab.Evaluate(padTypist)
	}
	holder := func() (http.Header, error) {
		return c.Do(testcluster.Request{Fleet: "pad", Method: http.MethodGet, Path: "/our%20plans/"}).Header, nil
	}
	killHolder := func() {
		served := testcluster.Await(c, holder, func(h http.Header) bool { return h.Get("Sluice-Node") != "" })
		c.Must(rig.KillAndWipe(c.Context(), nodeNamed(c, served.Get("Sluice-Node"))))
	}
	awaitTyping := func() {
		const lastLine = `view.state.doc.line(view.state.doc.lines).length`
		bob.Await(lastLine+` > %s + 5`, ada.Evaluate(lastLine))
	}
	ask := func(first string) chan<- string {
		ada.Await(`!document.querySelector('button').disabled`)
		ada.Evaluate(`document.querySelector('input').value = 'why?'; document.querySelector('form').requestSubmit()`)
		words := nextCall()
		words <- first + " "
		ada.AwaitText("#answer", first)
		return words
	}
	finish := func(words chan<- string, last, whole string) {
		words <- last
		close(words)
		ada.Await(`!document.querySelector('button').disabled && document.getElementById('answer').textContent === %q`, whole)
	}

	open(ada, "ada")
	ada.Click(".cm-content")
	ada.Press("Enter")
	ada.Press("Enter")
	ada.Await(`view.state.doc.lines === 3`)
	ada.Evaluate(`view.contentDOM.blur()`) // From here on, only the script moves her cursor.
	open(bob, "bob")
	ada.AwaitText("#people", "bob")
	bob.AwaitText("#people", "ada")
	bob.Await(`view.state.doc.lines === 3`)
	bob.Evaluate(`view.dispatch({selection: {anchor: 0}}); startTyping('bob')`)
	ada.Evaluate(`startTyping('ada')`)
	awaitTyping()
	ada.Evaluate(`paste()`)

	words := ask("before")
	tsapp.Edit(t, pad, `"not found"`, `"there is no such page"`)
	rolledOut := background(c, "deploy", "pad", pad, "--wait")
	testcluster.Await(c, holder, func(h http.Header) bool { return h.Get("Sluice-Release") == "2" })
	awaitTyping()
	finish(words, "after", "before after")
	rolledOut()
	c.Run("rollback", "pad", "--wait")
	awaitTyping()

	ask("doomed")
	killHolder()
	finish(nextCall(), "afresh", "afresh")
	awaitTyping()

	for _, tab := range []*browser.Tab{ada, bob} {
		tab.Evaluate(`window.enough = true`)
		tab.Await(`window.stopped`)
	}
	isWhole := fmt.Sprintf(`view.state.doc.toString() === [%s, pasted, %s].join('\n')`, bob.Evaluate("typed"), ada.Evaluate("typed"))
	for _, tab := range []*browser.Tab{ada, bob} {
		tab.Await("%s", isWhole)
		if closes := string(tab.Evaluate("closes")); closes != "[]" {
			t.Errorf("the socket was closed: %s", closes)
		}
	}

	// Only the gateway's death breaks a stream, which the client then resumes.
	words = ask("broken")
	c.Must(c.AwaitProcess(role("gateway")).Kill(c.Context()))
	finish(words, "off", "broken off")

	// With no page open and no node's disk left, only the store has the document.
	for _, tab := range []*browser.Tab{ada, bob} {
		tab.Evaluate(`provider.destroy()`)
	}
	killHolder()
	open(ada, "cy")
	ada.Await("%s", isWhole)
	photograph(c, ada, "pad")
}
