package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit/browser"
)

// typist types numbered words, with a slip after each letter, and notes any connection that breaks.
const typist = `
	window.breaks = [];
	const {send} = WebSocket.prototype, {addEventListener} = EventSource.prototype;
	WebSocket.prototype.send = function (data) { this.addEventListener('close', window.note); send.call(this, data) };
	EventSource.prototype.addEventListener = function (...all) { addEventListener.call(this, 'error', window.note); addEventListener.apply(this, all) };
	window.note = event => breaks.push(event.type);
	window.typed = '';
	window.startTyping = name => {
		const area = document.getElementById('text');
		area.focus();
		let n = 0, left = '';
		window.typing = setInterval(() => {
			if (!left && window.enough) return clearInterval(typing), window.stopped = true;
			left ||= name + n++ + ' ';
			document.execCommand('insertText', false, left[0] + '#');
			document.execCommand('delete');
			typed += left[0];
			left = left.slice(1);
		}, 25);
	}`

// Two browsers type into the example's document and follow an answer, through a rollout and a killed node.
func TestTheEditorInABrowser(t *testing.T) {
	t.Parallel()
	ada, bob := browser.Start(t), browser.Start(t)
	c := testcluster.Start(t, rig.Options{Hosts: 2, StoreLatency: 30 * time.Millisecond})
	modelURL, nextCall := mockModel(t, c)
	c.Apply(fmt.Sprintf("name: editor\nnodes: 2\nrollout: {watch: 0s, rehearse: 1s, rehearseWrites: true}\nenv: {MODEL_URL: %q}\n", modelURL))
	c.Run("deploy", "editor", testcluster.Program(t, "./examples/editor", ""), "--wait")
	next := testcluster.Program(t, "./examples/editor", "-s")
	_, port, _ := net.SplitHostPort(c.Rig.Gateway)
	open := func(tab *browser.Tab, user string) {
		tab.Open("http://editor.localhost:" + port + "/doc-plans/?user=" + user)
		tab.AwaitText("#status", "Saved")
		tab.Evaluate(typist)
	}
	open(ada, "ada")
	ada.Evaluate(`document.getElementById('text').focus(); document.execCommand('insertText', false, '<b>é😀\n')`)
	open(bob, "bob")
	ada.AwaitText("#people", "bob")
	bob.AwaitText("#people", "ada")
	bob.Await(`document.getElementById('text').value.endsWith('\n')`)
	bob.Evaluate(`document.getElementById('text').setSelectionRange(0, 0); startTyping('bob')`)
	ada.Evaluate(`startTyping('ada')`)
	awaitTyping := func() {
		bob.Evaluate(`window.before = document.getElementById('text').value.split('ada').length`)
		bob.Await(`document.getElementById('text').value.split('ada').length > before + 2`)
	}

	ada.Evaluate(`document.getElementById('question').value = 'why?'; document.getElementById('ask').requestSubmit()`)
	words := nextCall()
	words <- "before "
	ada.AwaitText("#answer", "before")
	page := func() (http.Header, error) {
		return c.Do(testcluster.Request{Fleet: "editor", Method: http.MethodGet, Path: "/doc-plans/"}).Header, nil
	}
	rolledOut := background(c, "deploy", "editor", next, "--wait")
	testcluster.Await(c, page, func(h http.Header) bool { return h.Get("Sluice-Release") == "2" })
	awaitTyping()
	words <- "after " // The old release is still on this call.
	ada.AwaitText("#answer", "before after")
	close(words)
	rolledOut()

	ada.Evaluate(`document.getElementById('ask').requestSubmit()`)
	nextCall() <- "doomed "
	ada.AwaitText("#answer", "doomed")
	holder, _ := page()
	c.Must(rig.KillAndWipe(c.Context(), nodeNamed(c, holder.Get("Sluice-Node"))))
	words = nextCall()
	words <- "afresh"
	close(words)
	ada.Await(`document.getElementById('answer').textContent === 'afresh'`)
	awaitTyping()

	for _, tab := range []*browser.Tab{ada, bob} {
		tab.Evaluate(`window.enough = true`)
		tab.Await(`window.stopped`)
		tab.AwaitText("#status", "Saved")
	}
	want := fmt.Sprintf(`%s + '<b>é😀\n' + %s`, bob.Evaluate("typed"), ada.Evaluate("typed"))
	for _, tab := range []*browser.Tab{ada, bob} {
		tab.Await(`document.getElementById('text').value === %s`, want)
		if breaks := string(tab.Evaluate("breaks")); breaks != "[]" {
			t.Errorf("connections broke: %s", breaks)
		}
	}
	bob.Await(`document.querySelector('#cursors span').nextSibling.data === '\n'`) // Ada is at the end.
	last := strings.Fields(strings.Trim(string(ada.Evaluate("typed")), `"`))
	bob.Await(`(document.getElementById('query').value = %q, document.getElementById('search').requestSubmit(),
		document.getElementById('found').textContent.includes(%[1]q))`, last[len(last)-1])
	open(ada, "cy")
	ada.Await(`document.getElementById('text').value === %s`, want)
	bob.Await(`document.getElementById('people').textContent === 'cy'`)
}

// mockModel is a service that streams what the test tells it to. NextCall waits until it is called, and takes the words of that answer.
func mockModel(t *testing.T, c *testcluster.Cluster) (url string, nextCall func() chan<- string) {
	calls := make(chan chan<- string, 10)
	model := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		words := make(chan string, 10)
		_, _ = io.Copy(io.Discard, r.Body) // Only then does the server notice a caller's death.
		for calls <- words; ; w.(http.Flusher).Flush() {
			select {
			case word, more := <-words:
				if !more {
					return
				}
				fmt.Fprint(w, word)
			case <-r.Context().Done():
				return
			case <-t.Context().Done():
				return
			}
		}
	}))
	t.Cleanup(model.Close)
	return model.URL, func() chan<- string {
		select {
		case words := <-calls:
			return words
		case <-c.Context().Done():
			t.Fatal("the model was not called")
			return nil
		}
	}
}
