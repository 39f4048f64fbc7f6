# Spring, Django and Express hide refusals (open)

**Found by** two independent testers (models) of the clients.

**How it shows.** Two nodes are paused for 2 to 3.5 s, and the frameworks have their default settings.

| Framework | Result | Cause |
|---|---|---|
| Spring Cache 4.2.0 | 20 of 20 evicted keys stay, with no exception | It sends `put`, `evict` and `clear` in the background, and drops their errors |
| The same with locking | The cache hangs for ever | Its lock has no expiry, and it sends the unlocking `DEL` once |
| Django's cache sessions | The user is signed out | `SessionStore.load` takes any exception for an absent session |
| express-session 1.19.0 | All 80 sign-ins were answered 200, and had no effect | It saves as the response ends, and ends it before it passes on the error |

**Why the server can't cure it.** Its replies are true, and each framework discards every error, whatever its first word. That leaves these choices:

- Never to refuse, but to wait as a stalled Redis does. That gives up the bounded wait and the shedding of load, for every client: these commands are an ordinary `DEL`, `SET` and `GET`.
- To wait longer. It only moves the limit, and clients with a timeout of 2 s would no longer hear why they failed.
- To close the connection, so that Lettuce sends the command again. That would repeat uncertain increments, and Django hides a broken connection too.

A second reader (a model) checked this in the bytecode of Spring Data Redis 4.2.0 and the source of Django 3.2. `put`, `evict` and `clear` attach only a handler for success to their future, and drop it. `doUnlock` is one `DEL`.
`load` catches `Exception`, so even [a reply of no known type](django-incr-counts-twice.md) would be hidden.

**What was done.** The manual names a setting for each. Those for Spring and Express are tested.

**Tests.** `FrameworksInAnOutageTest`, whose four checks of the defaults are expected to fail.
