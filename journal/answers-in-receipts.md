# Answers in receipts

## The problem

A receipt kept [the state that a request had found](conditional-requests.md), and the coordinator ran its commands on that again. For a hash or a sorted set, the state is the whole value.
So each `GEOADD` to a busy cell of 1,000 drivers would have sent the cell to its client, to learn "0". A watched transaction could not be replayed at all, since it depends on a version.

## Options

| Option | Verdict |
|---|---|
| Keep every answer whole | Each round writes all of a key's receipts again. One `GETDEL` of 1 MiB would cost every later round a megabyte |
| Keep short answers, and refuse changes that have long ones | `GETDEL` and `SET GET` of a value of a few hundred bytes work in 0.3.0 |
| Keep long answers in the proposer's memory | A rival may finish its round, and then nobody has them |
| **Keep short answers. Show long ones with the question that the coordinator confirms, and keep their digest** | Chosen. The question is sent anyway, and a request that is not confirmed is not applied |

The earlier page rejected one answer for each command because of its size. Answers now say only what a command changed or returns: 20 bytes for a request, 2 for a command, and then its reply.
A long list of them is no different from a long value.

## What it costs

If a coordinator misses its round, the long answers of those behind it change, and they wait for the next round. That was so only for large values before. It now holds for about twenty increments that share a request too.

Answers of over 4 MiB fit in no message. The request then goes through its round as a change of nothing, so that the refusal has a receipt and is final. Callers who only shared it are sent again, one by one.

The simulator's checker needs the value that a request found, which `INCR` no longer brings back. Its clients put a look before such commands, and check that the other answers follow from it.
