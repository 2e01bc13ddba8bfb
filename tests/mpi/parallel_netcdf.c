/* All ranks keep two parallel NetCDF files open, whose ncids are in another order on rank 0. */
#include <floe/restart.h>
#include <mpi.h>
#include <netcdf.h>
#include <stdlib.h>
#include <unistd.h>

#define REQUIRE(call) ((call) == NC_NOERR ? (void)0 : exit(9))

/* From netcdf_par.h, which the serial library's package lacks. */
int nc_create_par(const char* path, int mode, MPI_Comm communicator, MPI_Info info, int* dataset);

int main(int argument_count, char** arguments) {
  int rank, grid, datasets[2];
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) REQUIRE(nc_create("grid.nc", NC_CLOBBER, &grid));
  REQUIRE(nc_create_par("daily.nc", NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &datasets[0]));
  if (rank == 0) REQUIRE(nc_close(grid));
  REQUIRE(nc_create_par("monthly.nc", NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &datasets[1]));
  for (int step = 0;; ++step) {
    if (floe_should_save(step)) floe_complete_save(1);
    for (int index = 0; index < 2; ++index)
      REQUIRE(nc_put_att_int(datasets[index], NC_GLOBAL, "step", NC_INT, 1, &step));
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(5000);
  }
}
