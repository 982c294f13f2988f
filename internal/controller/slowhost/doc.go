// Package slowhost finds the hosts that are alive but far slower than their peers, and says which to empty. It is pure.
//
// A node's own report cannot show that it is slow, so hosts are judged from outside, once a Round. The leader times a pulse to each
// supervisor, whose answer tells of the processors and the disk. Gateways time users' requests.
//
//	symptom.go  What can be wrong with a host, and when is it far worse than its peers?
//	harm.go     Do a host's users wait far longer than others?
//	judge.go    Which hosts are named as slow, and for how long do they stay on probation?
//	gain.go     Would their users gain by a move?
//	cost.go     If the host is large, is that worth what the move costs, and can it wait?
//	vacate.go   Which of those may be emptied without doing harm?
//	leader.go   Is it the leader that is slow?
//	gateway.go  Which gateways are slow?
//
// Users' waits alone never name a host, since one hot cell or slow handler would explain them too.
// Nothing is stored, so a new leader judges afresh.
package slowhost
