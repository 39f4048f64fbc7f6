# A saved write left a reservation that held up its key

**Found by** CI, in `MigrationIT` and `RollingUpgradeIT`: conditional writes were refused, though no write had failed.

**Cause.** A request for a proposal could wait at a replica until the write's own store had passed it. The coordinator took any answer for proof that nothing was left.

**Fix.** A coordinator releases further proposals as soon as its write is saved, and a replica reserves nothing above a store that it has seen. Until an upgrade from 0.5.0 is finished, nodes also release the last writes before a seal themselves.

**Tests.** `LaterWriteScenariosTest` and `SpareProposalScenariosTest`.
