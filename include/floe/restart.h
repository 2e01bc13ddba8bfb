/* Restart files of an MPI program that runs under `floe mpirun`. Link with -lfloe. The calls need no floe_connect.

   Each rank has a directory of its own in $FLOE_RESTART_DIRECTORY. At the job's first start it is empty. At any later
   start it holds that rank's files of one completed save, the same save for all ranks. */
#ifndef FLOE_RESTART_H_
#define FLOE_RESTART_H_

#include <floe/floe.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Every rank calls it, from one thread, with the same increasing step_index values, and all get the same answer for
   each. A nonzero answer empties the rank's directory. Outside `floe mpirun` it returns 0. */
int floe_should_save(uint64_t step_index);

/* Follows a nonzero answer, once the rank has written and closed its restart files in its directory. Floe takes them,
   and the directory is empty afterwards. A save is completed only if is_valid is nonzero on every rank and the files
   fit --state-size. Otherwise every rank gets FLOE_INVALID_ARGUMENT or FLOE_NO_SPACE, and may run on.
   During a freeze the call returns at the thaw. If the job moves or pauses, the process ends in it. */
floe_status floe_complete_save(int is_valid);

#ifdef __cplusplus
}
#endif

#endif /* FLOE_RESTART_H_ */
