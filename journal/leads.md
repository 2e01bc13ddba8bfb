# Leads

Testers and developers (all models) saw each of these, but none is diagnosed or has a test. Most were seen once.

| Area | What was seen |
|---|---|
