# An import into nodes of 0.3.0 made leased keys permanent

**Found by** an independent tester (a model), with `import --follow --keep-leases` into three nodes, of which two or three ran 0.3.0.

**How it showed.** The namespace became active. A lock's key had no lease, and a key that etcd had deleted was still there. Only the verification failed, after clients could use the namespace.

**Cause.** An import consists of a restore's requests with new fields. The nodes of this release refuse them in a mixed cluster, but 0.3.0 ignores unknown fields.

**Fix.** The command checks the feature levels of all nodes before it creates the namespace.

**Test.** `ReleaseUpgradeTest.previousReleaseIsUpgradedUnderLoad`.
