# A fleet's own domains, and a gateway's stop

## The problem

An independent tester (a model) pointed a company's domain at a gateway and got a 404. Restarting a gateway closed all its sockets within 58 ms, and they reconnected together.

## Domains

A record for each domain, taken by compare-and-swap, looked like the way to make one owner certain. But a domain would then be in two records that cannot change together. The list is only in the fleet's record, and the
leader checks and applies files with domains one at a time. A deposed leader's late write could still give a domain to two fleets. A gateway then refuses it with a 503 that says so, and never guesses.

A gateway that starts while no controller leads reads every fleet's record to find a domain, at most once in 10 s. With a leader, an unknown name costs the store nothing.

Own domains opened a hole that a search for the cluster's domain turned up. A preview may not call names under that domain, but `*.example.com` in `previews.outbound` would have covered its parent's
`notes.example.com`. Every fleet's domains are now excepted when a preview starts.

Certificates are files on the gateways. ACME could not be tested against a real authority, and tools that write such files exist.

## Closings

Each socket draws a moment in the stop's delay. One that opens during the delay does not draw again: a client whom the balancer still sends back would be closed several times, ever sooner.
On a simulated clock, 10,000 sockets and a delay of 10 s give between 700 and 1,300 closings in each second, which are the test's bounds.
