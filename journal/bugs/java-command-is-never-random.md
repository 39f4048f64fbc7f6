# `Op.command` always drew the same member

**Found by** an independent tester (a model) of the clients.

**How it showed.** In Java, `Op.command(Verb.HRANDFIELD, List.of())` returned one of 100 members in all of 500 draws. So did `ZRANDMEMBER`, `SRANDMEMBER` and `SPOP`.

**Cause.** A command carries the seed of its random choices, so that every replica makes the same ones. This method always gave zero.

**Fix.** It draws a seed.

**Test.** `TypesTest.eachNewCommandOfTheJavaClientMakesItsOwnRandomChoice`.

**Cost.** None. One `Op` that is run many times on an unchanged key still repeats its choice, as that of `Sets.sample` does.
