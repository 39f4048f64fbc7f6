# `--password-file` without `--user` was ignored

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With `--dir`, a command succeeded whatever the file held, and even if it did not exist. On a secured cluster it ran as the folder's admin, though the operator may have meant a user with fewer rights.

**Cause.** The file was read only if `--user` was given.

**Fix.** Every command that signs in fails with `--password-file needs --user`, before it connects. `$STEADYTAIL_PASSWORD` alone is still ignored, since it may be set for other commands.

**Test.** `SignInOptionsTest.aPasswordFileWithoutAUserIsRefused`.

**Cost.** A script that gave the option alone must drop it, or name the user.
