# K19: A lock that records a thread id can have two owners

State: open

**Found by** an independent tester (a model). Two processes with the same thread id both took one recursive mutex.

**Cause.** Thread ids are unique on one machine only.

**Proposed fix.** Refuse to initialize such a lock in a region. Not tried yet.

**Test.** `test_a_recursive_mutex_excludes_a_thread_with_the_same_id`, an expected failure.
