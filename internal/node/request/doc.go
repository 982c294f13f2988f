// Package request runs the app's handler for a client's request, so that it takes effect at most once.
//
// An [Attempt] first asks App.Admit who has sent it, without a transaction. Its [Attempt.Job] then does this:
//
//  1. It looks in the cell for what an earlier attempt, or another request with its Idempotency-Key, has left. If there is an answer, it returns that.
//  2. It runs the handler, and holds the answer in a recorder. A 5xx undoes all that the handler wrote.
//  3. It records what a repeat must find, in the same commit as the handler's writes. The pure function ending.keeping decides what that is.
//
// A slow upload could outlast its key. So its gateway has [LookUpKey] copy the key's records meanwhile, and the request carries them.
//
// A key is bound to its request's method, URL, body and sender, so that nobody gets another's answer. The digests that do this are a stored format.
//
// The app's root is its cell, so the paths in redirects and cookies get the cell's name in front.
package request
