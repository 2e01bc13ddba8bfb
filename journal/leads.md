# Leads

Testers and developers (all models) saw each of these, but none is diagnosed or has a test. Most were seen once.

| Area | What was seen |
|---|---|
| Formation | By reading: a record of 23 nodes needs three seals, while a formation from the previous record of 24 may miss three nodes ([L258](bugs/README.md)). No lost cut was found. `models/formation.pml` lacks that rule. |
