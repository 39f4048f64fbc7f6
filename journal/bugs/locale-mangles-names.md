# Without a UTF-8 locale, commands used another folder or pattern

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** As under cron, `import --match 'são-paulo:*'` copied nothing and exited with 0. In a folder `café`, `down` stopped nothing, and `up` founded an empty cluster in `caf??`, on the same ports.

**Cause.** Java decodes arguments and the working folder by the locale, and silently replaces what it can't decode.

**Fix.** The launcher sets `LC_ALL=C.UTF-8`. A command stops if its folder or an argument still holds a replaced character. Arguments that begin with `@` are no longer taken for files of arguments.

**Tests.** `TrueReportsIT.namesWithAccentsMeanTheSameInEveryLocaleAndOtherBytesAreRefused` and `ImportIT.aPatternMeansTheSameInEveryLocale`.

**Cost.** Names in another encoding, such as Latin-1, are refused.
