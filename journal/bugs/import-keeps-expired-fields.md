# An import made expiring hash fields permanent

**Found by** an independent tester (a model) of the operator's tools, on real processes.

## How it showed

Of 200,000 hashes whose one field expired during the import, 142 arrived with that field and no expiry. The command exited with 0.

## Cause

`HPTTL` was asked after the hash had been read, and only an answer of zero or more counted as an expiry. A field that had expired in between gave -2. Any error, such as `NOPERM`, also passed for "nothing expires".

## Fix

A hash is copied only if every field answers -1, or the server doesn't know the command. After a -2 it is read again by itself. One that has lost a field in each of five reads is named, and the import fails.

Leaving out only the fields that had gone lost on paper: beside a writer, that copies a hash that never existed.

The tester's lead also said that a host with an underscore was rejected. That was so, since `URI` finds no host in such a name (`RedisOptionsTest`). That reading a key resets its idle time is how Redis treats every reader.

## Tests

`ImportIT.aFieldThatExpiresAsItIsReadIsNotMadePermanent` and `aSourceThatWillNotSayWhetherFieldsExpireFailsTheImport`. Both failed before.

## Cost

An import beside a writer that deletes a hash's fields without pause can fail.
