# Breaking the rules on purpose

A check that can't fail shows nothing, so `sim/teeth/run` weakens each rule in a scratch copy of one class.

## What the first round showed

Several breaks passed every scenario and 2,000 seeds. Most were the tests' fault.

- **No random seed failed with fences switched off.** The history needs a write on one replica, that replica wiped and rebuilt,
  and then the write on one other, all before the client resends. A fault now funnels writes in just that way, and seed 143 fails.
- **Some scenarios passed for a reason other than their rule.** The leader called a swap off before the restarted member could
  pull. A read started its write-back while it fetched the value. The first purge proof was too early to cover the tombstone. A
  gate that was never lifted hid the loser of two competing seals. Each now closes that way out.
- **Three histories had no scenario:** a second outage after a seal, a restart through a seal with a write in flight, and a
  removed node's acknowledgement at a client with an old map.
- **One break changed nothing.** Ignoring peers' reservations is harmless, since a replica also adopts their fences. It was
  replaced by one that takes no new term.
- **A wrong guess of mine.** I argued on paper that "an era entered while behind counts as clean" could do no harm here, since a
  new fence voids every purge proof. A seed then brought a deleted key back with it. A copy that already knows that it missed
  a purge must not be made clean by later eras.

## The whole list again

At 0e985a3, with 1,500 seeds and 500 with membership changes, 54 of 55 breaks were caught: 50 by a scenario and 41 by a seed. The miss was "a seal from an
earlier term is trusted", which had always rested on a lucky seed (2137 there). `aSealIsNoWayBackForTheMemberThatItLeftOut` now catches it.

An earlier run had missed two others, after starting seats became more careful. "A leader goes on although a node holds a newer map" was hidden by the
nodes' testimony, and now has a case with five seats. "A Raft seat that is no member stands for election" still rests on seeds: a scenario written for it
passed with the rule broken, and was dropped.

## Which test fails

Seeds were tried up to 600, and then up to 150 with membership changes (marked m), at f89db20 or a few commits either side. The
R4 row with m180 had 1,500 and 500. The numbers shift with any change to the product or the faults.

| Break | Scenario | First seed |
|---|---|---|
| R1 one acknowledgement saves a write | `aValueSeenOnOneReplicaIsWrittenBackBeforeItIsReturned` and 15 more | 1 |
| R1 the version is picked above one reply only | `aRebuiltMapGoesOnFromEpochsThatOnlyReplicasRemember` | 9 |
| R1 a write that was sent is called refused | `aValueSeenOnOneReplicaIsWrittenBackBeforeItIsReturned` and 7 more | 3 |
| R1 a replica acknowledges before the write is durable | `everyAcknowledgedWriteSurvivesAPowerCutOfAllNodes` and 3 more | 1 |
| R1 the log is not synced | `everyAcknowledgedWriteSurvivesAPowerCutOfAllNodes` and 13 more | 1 |
| R2 a replica votes on a key that it knows it lacks | `aReplicaAbstainsOnAKeyThatItKnowsItLacks` and 2 more |  |
| R2 an unreadable value is called absent | `anUnreadableValueIsNeitherAbsentNorForgotten` |  |
| R3 the newer of two replies is returned without a write-back | `aValueSeenOnOneReplicaIsWrittenBackBeforeItIsReturned` and 4 more | 10 |
| R3 the older of two replies may be returned | `aValueSeenOnOneReplicaIsWrittenBackBeforeItIsReturned` and 27 more | 3 |
| R3 an expiry is returned although a renewal came first | `aValueThatWasRenewedInTimeIsNeverReadAsExpired` |  |
| R4 a replica votes before it has caught up | `anEmptyDiskWaitsForBothPeers` and 18 more | 21 |
| R4 one peer is enough without a seal | `anEmptyDiskWaitsForBothPeers` and 10 more | 35 |
| R4 a replica is sealed without pulling | `agreeingThatTheThirdIsOutIsNoSealUntilThePullEnds` and 2 more | 124 |
| R4 a seal survives the return of the third | `aSecondOutageNeedsASealOfItsOwn` |  |
| R4 a seal from an earlier term is trusted |  | m180 |
| R4 a replica may exclude a second member in one term | `ofCompetingSealsAtMostOneHolds` |  |
| R4 two bad disks are tolerated | `twoEmptyDisksWaitUntilAnOperatorAcceptsTheLoss` and 3 more | 49 |
| R4 a cursor into a rolled-back history is honoured | `aCursorIntoAHistoryThatWasRolledBackIsVoid` | 14 |
| R5 replies under different fences combine | `anAcknowledgementFromAWipedDiskCountsNoMore` and 4 more | 143 |
| R5 a restart through a seal keeps its fence | `aRestartThroughASealVoidsEarlierAcknowledgements` |  |
| R5 a rebuilt disk takes no new term | `anAcknowledgementFromAWipedDiskCountsNoMore` and 1 more | 3 |
| R6 replies from different epochs combine | `aClientWithAnOldMapDoesNotCountARemovedNodesAcknowledgement` |  |
| R6 the leaver votes after the swap | `theLeaverHasNoVoteOnceItIsSwappedOut` |  |
| R6 a newcomer is promoted on its bulk copy | `aRolledBackSeatAndOneThatMissedAChangeCannotForgetIt` and 7 more | m1 |
| R6 a member that starts mid-move ignores the leaver | `aMemberThatStartsMidMovePullsFromTheOldSet` |  |
| R6 a Raft seat trusts its own disk after a start | `aRolledBackSeatAndOneThatMissedAChangeCannotForgetIt` and 2 more |  |
| R6 a change of seats commits on the new list alone | `aChangeOfSeatsThatTheOldListMissedCommitsNothing` |  |
| R6 a starting seat asks each node only once | `aStartingSeatAsksAgainUntilTheListsNoLongerNameADeadOne` |  |
| R6 a drain ends while there are two seats | `aDrainedNodeStaysUntilThereAreThreeSeatsAgain` |  |
| R6 an empty seat vouches for a starting one | `anEmptySeatDoesNotVouchForAnOldCopy` |  |
| R6 a leader goes on although a node holds a newer map | `aGroupOfOldCopiesIsStoppedByAnyNodeThatHoldsANewerMap` |  |
| R6 a folder that passed at the start is never checked again | `aFolderMadeAtTheSameAddressIsRefusedOnceItsSeedsStart` and 1 more |  |
| R6 a newcomer is promoted before it holds the data | `sixNodesThatJoinTogetherServeNothingBeforeTheyHoldIt` and 2 more | m91 |
| R6 a leaver's items outlive its copy | `aPartitionThatMovesAwayAndBackBringsNoDeletedKeyWithIt` and 6 more | m2 |
| R6 a Raft seat that is no member stands for election |  | m79 |
| R7 tombstones are purged without the peers' cursors |  | 14 |
| R7 tombstones are purged one era after their proof | `theVeryFirstPurgeAlreadyRefusesWritesFromTheEraOfItsProof` and 1 more |  |
| R7 a write from any era is admitted | `theVeryFirstPurgeAlreadyRefusesWritesFromTheEraOfItsProof` and 2 more | 104 |
| R7 replies from any eras combine | `aReplyFromBeforeAPurgeDoesNotCombineWithOneFromAfter` |  |
| R7 an expiry's tombstone outranks the next write | `aValueThatWasRenewedInTimeIsNeverReadAsExpired` | 20 |
| R7 an expired value is hidden but leaves no tombstone | `anExpiryThatAReadSawOutlastsAMomentaryJumpOfTheClocks` |  |
| R7 each replica expires by its own clock | `oneClockThatIsDaysAheadExpiresNothing` | 7 |
| R8 there is no floor | `aRecreatedKeyOutranksItsPurgedTombstone` | 92 |
| R8 a copy that missed a purge is kept | `aDiskFromBeforeAPurgeIsDiscarded` and 2 more | 23 |
| R8 an era entered while behind counts as clean | `aDiskThatKnowsItMissedAPurgeIsNotMadeCleanByLaterEras` |  |
| R9 damage in the log is taken for a torn tail | `aDamagedLogIsKnownBadSoASecondLossStopsThePartition` |  |
| R9 a damaged disk keeps its cursors | `aDamagedDiskDoesNotTrustItsCursors` | 97 |
| R9 checksums are not checked | `anUnreadableValueIsNeitherAbsentNorForgotten` and 4 more | 428 |
| R9 a failed sync is acknowledged | `nothingIsAcknowledgedOnTheStrengthOfAFailedSync` | 226 |

The eight rows from "a change of seats commits" on came later, and met only 200 membership seeds or fewer. Of the first 41,
seeds alone catch 26 within that budget, and scenarios 38. The rest of the seeds' misses need several exact steps in a row,
so a large run of seeds is weaker evidence for those clauses than the scenarios are.
