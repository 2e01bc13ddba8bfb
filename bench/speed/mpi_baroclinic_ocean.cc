// Runs floe-ocean's three-dimensional model under mpirun, with the same kernel and the same blocks.
#include <mpi.h>

#include <chrono>
#include <cstring>
#include <map>

#include "ocean/baroclinic/local_block.h"
#include "ocean/io/climatology_file.h"
#include "ocean/io/relief.h"
#include "ocean/io/winds.h"

namespace floe::ocean {
namespace {

/// Packs everything for one rank into one message, as ocean models do.
class MpiHaloExchanger : public HaloExchanger {
 public:
  Result<> exchange_halos(const HaloPlan& plan) override {
    Messages& messages = messages_by_plan_[&plan];
    if (messages.requests.empty()) {
      create_requests(plan.receives, messages.received, messages.requests, MPI_Recv_init);
      create_requests(plan.sends, messages.sent, messages.requests, MPI_Send_init);
    }
    visit_pieces(plan.sends, messages.sent,
                 [](char* packed, double* piece, size_t size) { std::memcpy(packed, piece, size); });
    if (const auto count = static_cast<int>(messages.requests.size()); count > 0) {
      MPI_Startall(count, messages.requests.data());
      MPI_Waitall(count, messages.requests.data(), MPI_STATUSES_IGNORE);
    }
    visit_pieces(plan.receives, messages.received,
                 [](char* packed, double* piece, size_t size) { std::memcpy(piece, packed, size); });
    return Ok{};
  }

 private:
  struct Buffer {
    std::vector<char> bytes;
    size_t position = 0;
  };
  using BufferByRank = std::map<uint32_t, Buffer>;
  struct Messages {
    BufferByRank sent;
    BufferByRank received;
    std::vector<MPI_Request> requests;
  };

  static void create_requests(const std::vector<HaloTransfer>& transfers, BufferByRank& buffers,
                              std::vector<MPI_Request>& requests, auto create_request) {
    for (const HaloTransfer& transfer : transfers) {
      std::vector<char>& bytes = buffers[transfer.task_index].bytes;
      bytes.resize(bytes.size() + transfer.size * transfer.count);
    }
    for (auto& [rank, buffer] : buffers) {
      create_request(buffer.bytes.data(), static_cast<int>(buffer.bytes.size()), MPI_BYTE, static_cast<int>(rank), 0,
                     MPI_COMM_WORLD, &requests.emplace_back());
    }
  }

  static void visit_pieces(const std::vector<HaloTransfer>& transfers, BufferByRank& buffers, auto copy) {
    for (const HaloTransfer& transfer : transfers) {
      Buffer& buffer = buffers[transfer.task_index];
      char* const packed = buffer.bytes.data() + buffer.position;
      for (size_t piece = 0; piece < transfer.count; ++piece) {
        copy(packed + piece * transfer.size, transfer.address + piece * transfer.stride / sizeof(double),
             transfer.size);
      }
      buffer.position = (buffer.position + transfer.count * transfer.size) % buffer.bytes.size();
    }
  }

  std::map<const HaloPlan*, Messages> messages_by_plan_;
};

Result<> run_rank(const std::vector<std::string>& arguments, int rank, int rank_count) {
  if (arguments.size() != 6) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected the arguments RELIEF WINDS CLIMATOLOGY LEVEL_COUNT REFINEMENT STEP_COUNT");
  }
  Result<Basin> basin = read_relief({.path = arguments[0]});
  FLOE_RETURN_IF_ERROR(basin);
  basin->refinement = std::stoi(arguments[4]);
  FLOE_RETURN_IF_ERROR(read_winds({.paths = {arguments[1]}}, *basin));
  const Result<Climatology> climatology = read_climatology({.paths = {arguments[2]}}, *basin);
  FLOE_RETURN_IF_ERROR(climatology);
  const Discretization discretization = make_discretization(*basin, std::stoi(arguments[3]));
  const BlockLayout layout(discretization.grid, rank_count);
  std::optional<LocalBlock> block;
  if (std::cmp_less(rank, layout.get_block_count())) {
    block.emplace(*basin, *climatology, discretization, layout, rank);
  }

  const uint64_t step_count = std::stoul(arguments[5]);
  MpiHaloExchanger exchanger;
  MPI_Barrier(MPI_COMM_WORLD);
  const auto start_time = std::chrono::steady_clock::now();
  for (uint64_t step_index = 0; block && step_index < step_count; ++step_index) {
    FLOE_RETURN_IF_ERROR(block->advance_step(exchanger));
  }
  MPI_Barrier(MPI_COMM_WORLD);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;

  ColumnHashSum sum;
  if (block) {
    const Result<BlockSummary> summary = block->summarize_state();
    FLOE_RETURN_IF_ERROR(summary);
    sum = summary->get_hash_sum();
  }
  std::vector<ColumnHashSum> sums(rank_count);
  MPI_Gather(&sum, sizeof(sum), MPI_BYTE, sums.data(), sizeof(sum), MPI_BYTE, 0, MPI_COMM_WORLD);
  if (rank == 0) {
    std::for_each(sums.begin() + 1, sums.end(), [&](const ColumnHashSum& other) { sum.add_sum(other); });
    fmt::print("sha256={} steps_per_second={:.2f}\n", sum.compute_digest(),
               static_cast<double>(step_count) / elapsed.count());
  }
  return Ok{};
}

}  // namespace
}  // namespace floe::ocean

int main(int argc, char** argv) {
  int rank = 0;
  int rank_count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  if (const floe::Result<> result = floe::ocean::run_rank({argv + 1, argv + argc}, rank, rank_count); !result) {
    fmt::print(stderr, "mpi_baroclinic_ocean: {}\n", result.error().message);
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Finalize();
  return 0;
}
