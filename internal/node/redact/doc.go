// Package redact makes what an app has said fit to leave its node.
//
// A panic or an error may quote a user's request. Evidence and a rehearsal's findings go to the controller and into events,
// so [WithoutWordsOf] first blanks each word that may have come from the request.
package redact
