// Replaces one file of a saved disk, powers the node on and reads its region. The first byte of the input selects the
// file. The seal holds the cluster record, and inline in it the root and the manifest of the cut.
#include "control/cut_format.h"
#include "store/erasure_code.h"
#include "store/segment_file.h"
#include "tests/fuzz/fuzz_support.h"

namespace floe::fuzz {
namespace {

/// The input of a `Record` target gets a valid checksum, which would otherwise hide the parser from the fuzzer.
enum class Target : uint8_t { kSealRecord, kIndexRecord, kSealFile, kIndexFile, kSegmentFile, kCount };

constexpr NodeId kNode{0};
constexpr store::SegmentNumber kSegment = 1;

std::string get_file_name(Target target) {
  if (target == Target::kSealRecord || target == Target::kSealFile) {
    return "seal";
  }
  return target == Target::kSegmentFile ? store::get_segment_name(kSegment) : store::get_index_name(kSegment);
}

Result<Buffer> make_contents(Target target, const Buffer& input) {
  if (target == Target::kSealRecord) {
    const Result<wire::SealT> seal = wire::deserialize<wire::SealT>(input.span());
    FLOE_RETURN_IF_ERROR(seal);
    return encode_seal(*seal);
  }
  if (target == Target::kIndexRecord) {
    const Result<wire::FragmentListT> list = wire::deserialize<wire::FragmentListT>(input.span());
    FLOE_RETURN_IF_ERROR(list);
    store::StoredFragments fragments;
    for (const auto& fragment : list->fragments) {
      fragments.push_back(*fragment);
    }
    return store::encode_index(kSegment, fragments);
  }
  return input;
}

std::vector<Buffer> make_seeds() {
  Fixture fixture(1);
  fixture.cluster.cut_power(kNode);
  fixture.cluster.start(kNode);  // Writes the index file.
  FLOE_CHECK(fixture.cluster.wait_until_running());
  sim::SimulatedDisk& disk = fixture.cluster.get_machine(kNode).disk;
  std::vector<Buffer> seeds;
  for (uint8_t selector = 0; selector < static_cast<uint8_t>(Target::kCount); ++selector) {
    const auto target = static_cast<Target>(selector);
    Buffer contents = *fixture.cluster.run(disk.read_file(get_file_name(target)));
    if (target == Target::kSealRecord) {
      contents = wire::serialize(*decode_seal(contents));
    } else if (target == Target::kIndexRecord) {
      store::SegmentContents segment =
          *fixture.cluster.run(store::load_segment(fixture.cluster, disk, kSegment, UINT64_MAX));
      wire::FragmentListT list;
      list.fragments.push_back(std::make_unique<wire::StoredFragmentT>(segment.fragments.at(0)));
      contents = wire::serialize(list);
    }
    seeds.push_back(
        store::concatenate_buffers(std::vector{Buffer::copy_from(std::as_bytes(std::span(&selector, 1))), contents}));
  }
  return seeds;
}

void power_on_with_file(const std::string& name, const Buffer& contents) {
  Fixture fixture(1);
  sim::SimulatedCluster& cluster = fixture.cluster;
  cluster.cut_power(kNode);
  FLOE_CHECK(cluster.run(cluster.get_machine(kNode).disk.replace_file(name, contents)));
  cluster.start(kNode);
  if (!cluster.wait_until_running(10s)) {
    return;
  }
  if (const Result<sim::Connection> connection = cluster.run(cluster.attach(kNode), 1s)) {
    static_cast<void>(cluster.run(cluster.read_memory(*connection, fixture.get_page_offset(0), kPageSize), 1s));
    static_cast<void>(cluster.run(cluster.call<wire::CutReplyT>(*connection, wire::CutRequestT{}), 1s));
  }
}

}  // namespace
}  // namespace floe::fuzz

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  floe::fuzz::initialize_fuzzer(floe::fuzz::make_seeds);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using floe::fuzz::Target;
  if (size == 0 || data[0] >= static_cast<uint8_t>(Target::kCount)) {
    return 0;
  }
  const auto target = static_cast<Target>(data[0]);
  const floe::Buffer input = floe::Buffer::copy_from(std::as_bytes(std::span(data + 1, size - 1)));
  if (const floe::Result<floe::Buffer> contents = floe::fuzz::make_contents(target, input)) {
    floe::fuzz::power_on_with_file(floe::fuzz::get_file_name(target), *contents);
  }
  return 0;
}
