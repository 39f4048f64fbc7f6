# The benchmark's ledger gave false alarms about expiry, and would have missed lost keys

**Found by** [the last quiet runs of 0.4.0](../figures-of-0.4.0.md#runs-with-expiry-reported-wrong-answers), whose output and commands were lost, and by a reviewer (a model) of the code.

| Fault of the ledger | How it showed | Fix |
|---|---|---|
| It kept the first load's expiry through `--then` | "Absent, but it was written", or an exception | Each value is held to the life that it was given |
| It counted a life from the start of the write, and judged a read when it ended | "Which had expired", once the generator was 5 s behind | It counts from the acknowledgement to the start of the read |
| With deletes or expiry on, any key that was not rewritten could be absent | By reading | After `--preloaded`, absence needs a write that erases |
| Any uncertain write excused absence for ever | By reading | Only one that erases does |

The second was new. It showed when the three loads of that page were repeated on two cores, after the first fix: 13, 10 and 147 answers "had expired".

**Is the store at fault too?** The three loads were then run again, as starved, with the ledger's slack cut from 5 s to 0.25 s for the purpose. No answer was wrong.

```sh
steady="bin/steadytail bench steady --form ci --nodes 3 --keys 100000 --rate 15000"
$steady --expiring-share 0.5 --ttl-millis 5000
echo 'steady --ttl-millis 5000' > next; $steady --expiring-share 0.5 --ttl-millis 30000 --then next
echo 'steady --expiring-share 0.5 --ttl-millis 5000' > next; $steady --then next
```

Which of the two false alarms the lost runs had can't be known.

**Tests.** Five cases of `LedgerTest` in `bench`, with planted losses.

**Cost.** A generator that erases needs 8 more bytes a key.
