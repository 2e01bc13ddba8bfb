from harness.fixtures import cluster, make_cluster  # noqa: F401


def pytest_collection_modifyitems(items):
    """Spreads the long fault campaigns over the first half of the run, since a worker takes consecutive tests."""
    campaigns = [item for item in items if item.name.startswith("test_campaign_keeps_every_promise")]
    for item in campaigns:
        items.remove(item)
    for index, item in enumerate(campaigns):
        items.insert(index * len(items) // (2 * len(campaigns)), item)
