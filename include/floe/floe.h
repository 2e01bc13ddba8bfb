/* The Floe C API. Link with -lfloe. */
#ifndef FLOE_FLOE_H_
#define FLOE_FLOE_H_

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct floe_client floe_client;
typedef struct floe_region {
  void* address;
  size_t size;
} floe_region;

typedef enum floe_status {
  FLOE_OK = 0,
  FLOE_INVALID_ARGUMENT,
  FLOE_NOT_FOUND,
  FLOE_NO_SPACE,
  FLOE_UNAVAILABLE,    /* Refused or timed out. A call within one page had no effect. */
  FLOE_ROLLED_BACK,    /* This client's generation has ended. Disconnect and connect again. */
  FLOE_DISCONNECTED,   /* The node is gone. The outcome of a call in progress is unknown. */
  FLOE_STOPPED,        /* From floe_run_task: the task is not done, and continues in another process. No error. */
  FLOE_OUTCOME_UNKNOWN /* The node did not answer a write by its timeout. The write may still take effect. */
} floe_status;

/* One client per process, usable from any thread. A NULL socket_path means $FLOE_SOCKET. */
floe_status floe_connect(const char* socket_path, floe_client** client);
void floe_disconnect(floe_client* client);
uint64_t floe_get_generation(const floe_client* client);
const char* floe_get_last_error(void); /* Thread-local message for the last failed call. */
/* For bindings that check arguments themselves: sets that message, and returns FLOE_INVALID_ARGUMENT. */
floe_status floe_report_invalid_argument(const char* message);

/* size > 0 creates the region if it is absent (another size is FLOE_INVALID_ARGUMENT); size == 0 only opens. */
floe_status floe_open_region(floe_client* client, const char* name, size_t size, floe_region* region);
floe_status floe_delete_region(floe_client* client, const char* name);

/* element_type is NumPy's name, such as "float64", of at most 255 bytes, or "" for a region that is no array. */
typedef struct floe_array_layout {
  const char* element_type;
  const uint64_t* shape;
  size_t rank;
  int is_column_major;
} floe_array_layout;

/* As floe_open_region, but a new region records layout, and one that has recorded a conflicting layout is
   FLOE_INVALID_ARGUMENT. Merging or splitting dimensions is no conflict. size == 0 checks only the element type. */
floe_status floe_open_array_region(floe_client* client, const char* name, size_t size, const floe_array_layout* layout,
                                   floe_region* region);

/* Opens an existing region, and checks the element type of layout, which may be NULL. Unless this client has also
   opened the region for writing, a store then raises SIGSEGV, and a call that would change it is FLOE_INVALID_ARGUMENT.
 */
floe_status floe_open_read_only_region(floe_client* client, const char* name, const floe_array_layout* layout,
                                       floe_region* region);

/* Calls visit for each region. name and layout are valid during that call. */
typedef void (*floe_region_visitor)(const char* name, size_t size, const floe_array_layout* layout, void* user_data);
floe_status floe_list_regions(floe_client* client, floe_region_visitor visit, void* user_data);

/* Plain loads, stores and atomic instructions on a region behave as between the cores of one machine; they stall
   while a page is unavailable and raise SIGBUS if it can never be served. These two calls return a status instead.
   Each is atomic per page with respect to other such calls and to cuts. A negative timeout_ms waits forever. */
floe_status floe_read(floe_client* client, const void* shared_source, void* destination, size_t size, int timeout_ms);
floe_status floe_write(floe_client* client, void* shared_destination, const void* source, size_t size, int timeout_ms);

#define FLOE_PAGE_SIZE 4096

/* Writes zeros to whole pages, which then need no flush. shared_address and size are multiples of FLOE_PAGE_SIZE. It is
   a write like any other, but waits for no credit or disk space, and preserves a running checkpoint's image. */
floe_status floe_discard(floe_client* client, void* shared_address, size_t size);

/* Returns FLOE_OK once a cut that holds every earlier acknowledged write is durable. For plain clients. */
floe_status floe_checkpoint(floe_client* client, uint64_t* cut_id);

/* A read-only image of one region as of one instant. It needs no client, outlasts its cut, and ends with a restore.
   cut_id is a retained cut, FLOE_LAST_CUT, or FLOE_NOW for an instant during the call, which may be inside a step. */
typedef struct floe_snapshot floe_snapshot;
#define FLOE_NOW UINT64_C(0)
#define FLOE_LAST_CUT UINT64_MAX
floe_status floe_open_snapshot(const char* socket_path, const char* name, uint64_t cut_id, floe_snapshot** snapshot);
void floe_close_snapshot(floe_snapshot* snapshot);
size_t floe_get_snapshot_size(const floe_snapshot* snapshot);
uint64_t floe_get_snapshot_cut(const floe_snapshot* snapshot); /* FLOE_NOW or the id of a cut. */
floe_status floe_read_snapshot(floe_snapshot* snapshot, size_t offset, void* destination, size_t size);
/* FLOE_INVALID_ARGUMENT if size bytes of the snapshot, read as layout, conflict with the layout that the region had
   recorded at the cut. size == 0 checks only the element type. */
floe_status floe_check_snapshot_layout(floe_snapshot* snapshot, size_t size, const floe_array_layout* layout);
/* The same for the bytes from offset, which must not be inside an element or inside a recorded row of layout. */
floe_status floe_check_snapshot_part(floe_snapshot* snapshot, size_t offset, size_t size,
                                     const floe_array_layout* layout);

/* As `floe pin` and `floe unpin`: a pinned cut is retained, also after this process has exited. They need no client.
   floe_pin_cut replaces FLOE_LAST_CUT in *cut_id with the id of the cut. */
floe_status floe_pin_cut(const char* socket_path, uint64_t* cut_id);
floe_status floe_unpin_cut(const char* socket_path, uint64_t cut_id);

typedef struct floe_task {
  floe_client* client;
  uint32_t task_index, task_count;
  uint64_t step_index;
} floe_task;
typedef enum floe_step_result {
  FLOE_STEP_NEXT,  /* Wait at the barrier, then run step_index + 1. */
  FLOE_STEP_DONE,  /* This task has finished. The job is done when every task is. */
  FLOE_STEP_YIELD, /* Progress is saved in the space: call again with the same step_index, on any node. */
  FLOE_STEP_FAILED /* Fail the job. */
} floe_step_result;
typedef floe_step_result (*floe_step_function)(const floe_task* task, void* user_data);

/* For a program started by `floe run`: calls step, from any step_index. Returns FLOE_OK once the task is done, and
   FLOE_STOPPED if it continues in another process, as after a move or a pause. In both cases the program then closes
   its files and exits. */
floe_status floe_run_task(floe_client* client, floe_step_function step, void* user_data);
int floe_should_yield(const floe_task* task); /* Nonzero when a cut or a detach waits for this task. Cheap. */
/* For languages in which a call is costly: the byte that floe_should_yield reads. The address stays valid until the
   process exits. NULL outside floe_run_task. The status cannot see loads of it, so also call floe_should_yield every
   few seconds. */
const volatile unsigned char* floe_get_yield_flag(const floe_task* task);

/* Collectives, inside a step only. Results are combined in an order fixed by task index, so they do not depend
   on placement. The job fails if a task ends its step while others wait in one. */
typedef enum floe_reduction { FLOE_SUM, FLOE_MIN, FLOE_MAX } floe_reduction;
floe_status floe_barrier(const floe_task* task);
floe_status floe_allreduce(const floe_task* task, double* values, size_t count, floe_reduction reduction);

/* For a task's process, before floe_run_task. */
floe_status floe_get_task_identity(const floe_client* client, uint32_t* task_index, uint32_t* task_count);

/* For a task's process, before floe_run_task.
   Replaces the barrier between steps: a task starts step s + 1 once it and its neighbours have ended step s. Two tasks
   are neighbours if either names the other; count may be 0. Every task of the job calls it, or none. Tasks that are
   done are not awaited. Collectives stay global: every task calls floe_barrier before an access to a non-neighbour's
   pages, and again before those pages are rewritten. A cut or move at a boundary finds all tasks at the same step, and
   one at yields records each task's step. A mid-step cut across different steps leaves the job interrupted, even with
   --restartable. */
floe_status floe_set_neighbors(floe_client* client, const uint32_t* task_indexes, size_t count);

/* For a task's process, before floe_run_task.
   callback runs when all tasks have stopped at a step boundary for a cut or a move, before anything is saved.
   task->step_index is the next step. It may only call floe_discard. It may be skipped, repeated or cut short, and
   the job must resume correctly regardless, so it is no place to save private state. */
typedef void (*floe_cut_callback)(const floe_task* task, void* user_data);
floe_status floe_set_cut_callback(floe_client* client, floe_cut_callback callback, void* user_data);
/* Inside a cut callback: fails the job in place of this process's next step, or when the task moves or pauses. */
void floe_fail_cut_callback(const floe_task* task);
/* For bindings, on the thread of floe_run_task. A cut need not end the process for a file that the binding flushes.
   flusher writes the buffer of descriptor, and returns 0 if it has none. Or the binding lists the descriptors that it
   flushes at the end of each step. */
typedef int (*floe_file_flusher)(int descriptor);
void floe_set_file_flusher(floe_file_flusher flusher);
void floe_set_flushed_descriptors(const int* descriptors, size_t count);
/* The same for a file whose library the binding may not know, so that a freeze still ends the process. Unless
   is_for_cut is nonzero, flusher writes no byte that the program would not. A negative result vetoes libfloe's own
   flush of the file. */
typedef int (*floe_library_flusher)(int descriptor, int is_for_cut);
void floe_set_library_flusher(floe_library_flusher flusher);
/* For bindings whose callbacks can end without a return value: a floe_step_function whose user_data is a
   floe_step_procedure. The step fails unless that procedure stores another result. */
typedef void (*floe_step_procedure)(const floe_task* task, floe_step_result* result);
floe_step_result floe_call_step_procedure(const floe_task* task, void* procedure);

/* Inside a step: returns once each neighbour has made the same call. The job fails if a neighbour ends its step
   instead. */
floe_status floe_neighbor_barrier(const floe_task* task);

/* count pieces of size bytes, stride bytes apart, in a region or in private memory, to or from one task. */
typedef struct floe_transfer {
  uint32_t task_index;
  void* address;
  size_t size, count, stride;
} floe_transfer;

/* Inside a step. The bytes that this call sends to a task, in list order, fill the receives from the caller in that
   task's matching call, in list order. The n-th calls in a step in which two tasks name each other match. A task may
   name itself. Sends are loads by the caller, and receives are stores by the caller, which follow all those loads. It
   returns once the receives are filled and the sent memory may change. The job fails if the byte counts differ, or if
   a peer ends its step instead. A job that has called floe_set_neighbors may name only neighbours. */
floe_status floe_exchange(const floe_task* task, const floe_transfer* sends, size_t send_count,
                          const floe_transfer* receives, size_t receive_count);

#ifdef __cplusplus
}
#endif

#endif /* FLOE_FLOE_H_ */
