// Changes one file of a saved disk, powers the node on, reads its region and saves a cut. Or changes a
// compressed stripe or a bit-packed unit, and decodes it. Or changes a file of a backup, and restores that.
#include <cmath>
#include <numeric>

#include "backup/backup_format.h"
#include "base/hash.h"
#include "control/cut_format.h"
#include "store/compressed_stripe.h"
#include "store/erasure_code.h"
#include "store/sample_pages.h"
#include "store/segment_file.h"
#include "store/word_packer.h"
#include "tests/fuzz/fuzz_support.h"
#include "wire/backup.fbs.h"
#include "wire/job_protocol.fbs.h"

namespace floe::fuzz {
namespace {

/// A record is edited and gets a valid checksum, which would otherwise hide the parser from the fuzzer. Each of the
/// first five is stored inside the one before it. A file is only corrupted.
enum class Sample : uint8_t {
  kSealRecord,
  kRootRecord,
  kManifestRecord,
  kJobSnapshotRecord,
  kJobRecord,
  kIndexRecord,
  kSealFile,
  kIndexFile,
  kSegmentFile,
  kCompressedStripe,
  kPackedUnit,
  kBackupCatalog,
  kBackupPages,
  kBackupBlocks,
  kBackupJobs,
  kBackupFile,
  kCount
};

constexpr NodeId kNode{0};
constexpr store::SegmentNumber kSegment = 1;

using Bytes = std::vector<uint8_t>;

Bytes to_bytes(const Buffer& buffer) { return {buffer.as_text().begin(), buffer.as_text().end()}; }

/// Mutates the `Record` in `bytes` if `is_selected`, and otherwise calls `edit_nested` on it.
template <typename Record, typename Editor>
void edit_record(Bytes& bytes, bool is_selected, InputReader& input, Editor edit_nested) {
  const Buffer stored = Buffer::copy_from(std::as_bytes(std::span(bytes)));
  if (is_selected) {
    bytes = to_bytes(mutate_table(wire::get_type_name<Record>(), stored.span(), input));
    return;
  }
  Record record = *wire::deserialize<Record>(stored.span());
  edit_nested(record);
  bytes = to_bytes(wire::serialize(record));
}

void edit_manifest(wire::BlobT& blob, Sample sample, InputReader& input) {
  edit_record<wire::ManifestT>(blob.inline_bytes, sample == Sample::kManifestRecord, input, [&](auto& manifest) {
    edit_record<wire::JobSnapshotT>(manifest.jobs, sample == Sample::kJobSnapshotRecord, input, [&](auto& snapshot) {
      edit_record<wire::JobRecordT>(snapshot.jobs.at(0)->record, true, input, [](auto& /*job*/) {});
    });
  });
  blob.size = blob.inline_bytes.size();
}

Result<Buffer> make_seal(const Buffer& file, Sample sample, InputReader& input) {
  Bytes bytes = to_bytes(wire::serialize(*decode_seal(file)));
  edit_record<wire::SealT>(bytes, sample == Sample::kSealRecord, input, [&](auto& seal) {
    wire::BlobT& blob = *seal.record->cuts.at(0)->root;
    edit_record<wire::CutRootT>(blob.inline_bytes, sample == Sample::kRootRecord, input,
                                [&](auto& root) { edit_manifest(*root.manifests.at(0)->blob, sample, input); });
    blob.size = blob.inline_bytes.size();
  });
  const Result<wire::SealT> seal = wire::deserialize<wire::SealT>(std::as_bytes(std::span(bytes)));
  FLOE_RETURN_IF_ERROR(seal);
  return encode_seal(*seal);
}

Result<Buffer> make_index(const store::StoredFragments& stored, Sample sample, InputReader& input) {
  if (sample == Sample::kIndexFile) {
    return mutate_bytes(store::encode_index(kSegment, stored).span(), input);
  }
  wire::FragmentListT list;
  for (const wire::StoredFragmentT& fragment : stored) {
    list.fragments.push_back(std::make_unique<wire::StoredFragmentT>(fragment));
  }
  const Buffer bytes = mutate_table(wire::get_type_name<wire::FragmentListT>(), wire::serialize(list).span(), input);
  const Result<wire::FragmentListT> mutated = wire::deserialize<wire::FragmentListT>(bytes.span());
  FLOE_RETURN_IF_ERROR(mutated);
  store::StoredFragments fragments;
  for (const auto& fragment : mutated->fragments) {
    fragments.push_back(*fragment);
  }
  return store::encode_index(kSegment, fragments);
}

/// Fails if the mutated record cannot be encoded.
Result<> change_file(sim::SimulatedCluster& cluster, Sample sample, InputReader& input) {
  sim::SimulatedDisk& disk = cluster.get_machine(kNode).disk;
  std::string name = sample == Sample::kSegmentFile ? store::get_segment_name(kSegment) : kSealFileName;
  Result<Buffer> contents = cluster.run(disk.read_file(name));
  if (sample <= Sample::kJobRecord) {
    contents = make_seal(*contents, sample, input);
  } else if (sample == Sample::kIndexRecord || sample == Sample::kIndexFile) {
    name = store::get_index_name(kSegment);
    const uint64_t size = cluster.run(disk.read_file(store::get_segment_name(kSegment)))->size();
    contents = make_index(cluster.run(store::load_segment(cluster, disk, kSegment, size))->fragments, sample, input);
  } else {
    contents = mutate_bytes(contents->span(), input);
  }
  FLOE_RETURN_IF_ERROR(contents);
  return cluster.run(disk.replace_file(name, *contents));
}

/// Returns a stripe with a unit of each encoding and word size, each of one nonzero page.
Buffer make_compressed_stripe() {
  constexpr size_t kUnitSize = store::kUnitPageCount * kPageSize;
  const Buffer pages = store::extend_with_zeros({}, 4 * kUnitSize);
  for (size_t index = 0; index < kPageSize / sizeof(double); ++index) {
    const double value = index < 40 ? std::sqrt(100 + index) : 0;
    reinterpret_cast<double*>(pages.data())[index] = value;
    reinterpret_cast<float*>(pages.data() + kUnitSize)[index] = static_cast<float>(value);
    reinterpret_cast<uint64_t*>(pages.data() + 2 * kUnitSize)[index] = mix_bits(index % 16);
    reinterpret_cast<uint64_t*>(pages.data() + 3 * kUnitSize + kPageSize)[index] = mix_bits(index);
  }
  return *store::compress_stripe(pages, store::CompressionEffort::kThorough);
}

/// On a disk the checksums of the blocks would hide the decoder from the fuzzer.
void decode_mutated_stripe(InputReader& input) {
  static const Buffer original = make_compressed_stripe();
  const Buffer blocks = store::extend_with_zeros(mutate_bytes(original.span(), input), original.size());
  const auto table = store::UnitTable::parse(blocks.span(), static_cast<uint32_t>(original.size() / kPageSize));
  for (uint32_t page = 0; table && page < table->get_page_count(); page += store::kUnitPageCount) {
    const store::BlockRange range = table->find_blocks({page, 1});
    static_cast<void>(table->decode_pages({page, 1}, blocks.slice(range.first * kPageSize, range.count * kPageSize)));
  }
}

void unpack_mutated_unit(InputReader& input) {
  constexpr std::array kKinds{store::PageKind::kMaskedDoubles, store::PageKind::kFloats, store::PageKind::kOneWord};
  const Buffer pages = store::make_pages(1 + input.read_choice(store::kUnitPageCount), kKinds[input.read_choice(3)]);
  const Buffer packed = Buffer::allocate(pages.size());
  const size_t size = store::pack_words(pages.span(), packed.span()).value();
  static_cast<void>(store::unpack_words(mutate_bytes(packed.span().first(size), input).span(), pages.span()));
}

/// Returns the data file `file` with edits and a valid checksum.
backup::EncodedFile mutate_data_file(const Buffer& file, const wire::BackupDataT& metadata, Sample sample,
                                     InputReader& input) {
  const size_t body_size = std::reduce(metadata.block_sizes.begin(), metadata.block_sizes.end());
  Buffer body = file.slice(file.size() - body_size, body_size);
  Bytes table = to_bytes(wire::serialize(metadata));
  edit_record<wire::BackupDataT>(table, sample == Sample::kBackupPages, input, [&](auto& data) {
    if (sample == Sample::kBackupBlocks) {
      body = mutate_bytes(body.span(), input);
      data.block_sizes = {static_cast<uint32_t>(body.size())};
      return;
    }
    edit_record<wire::JobSnapshotT>(data.jobs, input.read_choice(4) == 1, input, [&](auto& snapshot) {
      edit_record<wire::JobRecordT>(snapshot.jobs.at(0)->record, true, input, [](auto& /*job*/) {});
    });
  });
  return backup::encode_file(Buffer::copy_from(std::as_bytes(std::span(table))), {body});
}

sim::SimulatedFileServer make_mutated_backup(const std::string& directory, Sample sample, InputReader& input) {
  Fixture source(1);
  const wire::BackupRequestT request{.backup_id = 1, .directory = directory};
  FLOE_CHECK(source.cluster.run(source.cluster.call<wire::BackupReplyT>(kNode, request)));
  sim::SimulatedFileServer server = source.cluster.get_file_server();
  Buffer& catalog_file = server.files.at(backup::join_path(directory, backup::kCatalogName));
  wire::BackupCatalogT catalog = *backup::decode_catalog("", catalog_file);
  wire::BackupFileT& entry = **std::ranges::find(catalog.parts.at(0)->files, sample == Sample::kBackupJobs,
                                                 [](const auto& file) { return file->page_count == 0; });
  Buffer& data_file = server.files.at(backup::join_path(directory, entry.name));
  if (sample == Sample::kBackupFile) {
    Buffer& file = input.read_choice(2) == 0 ? catalog_file : data_file;
    file = mutate_bytes(file.span(), input);
    return server;
  }
  if (sample != Sample::kBackupCatalog) {
    const wire::BackupDataT metadata = backup::decode_data_file("", data_file, catalog.backup_id, entry)->metadata;
    const backup::EncodedFile file = mutate_data_file(data_file, metadata, sample, input);
    data_file = store::concatenate_buffers(file.parts);
    entry.size = file.size;
    entry.checksum = file.checksum;
  }
  Bytes table = to_bytes(wire::serialize(catalog));
  edit_record<wire::BackupCatalogT>(table, sample == Sample::kBackupCatalog, input, [](auto& /*catalog*/) {});
  catalog_file =
      store::concatenate_buffers(backup::encode_file(Buffer::copy_from(std::as_bytes(std::span(table)))).parts);
  return server;
}

/// A backup must be refused, or else leave a cluster that runs.
void restore_mutated_backup(Sample sample, InputReader& input) {
  const wire::RestoreBackupRequestT request{.directory = "/backup"};
  sim::SimulatedFileServer server = make_mutated_backup(request.directory, sample, input);
  sim::SimulatedCluster cluster({.node_count = 1});
  cluster.get_file_server() = std::move(server);
  cluster.start_all();
  FLOE_CHECK(cluster.wait_until_running());
  static_cast<void>(cluster.run(cluster.call<wire::RestoreReplyT>(kNode, request), 10s));
  const Result<wire::StatusReplyT> status = cluster.wait_until_running(3s);
  FLOE_CHECK(status, "{}", status.error().message);
  static_cast<void>(cluster.run(cluster.call<wire::CutReplyT>(kNode, wire::CutRequestT{}), 1s));
}

}  // namespace

size_t get_sample_count() { return static_cast<size_t>(Sample::kCount); }

void run_input(InputReader& input) {
  const auto sample = static_cast<Sample>(input.read_choice(get_sample_count()));
  if (sample == Sample::kCompressedStripe) {
    return decode_mutated_stripe(input);
  }
  if (sample == Sample::kPackedUnit) {
    return unpack_mutated_unit(input);
  }
  if (sample >= Sample::kBackupCatalog) {
    return restore_mutated_backup(sample, input);
  }
  Fixture fixture(1);
  sim::SimulatedCluster& cluster = fixture.cluster;
  cluster.cut_power(kNode);
  if (!change_file(cluster, sample, input)) {
    return;
  }
  cluster.start(kNode);
  if (!cluster.wait_until_running(3s)) {
    return;
  }
  if (const Result<sim::Connection> connection = cluster.run(cluster.attach(kNode), 1s)) {
    static_cast<void>(cluster.run(cluster.read_memory(*connection, fixture.get_page_offset(0), kPageSize), 1s));
    static_cast<void>(cluster.run(cluster.call<wire::CutReplyT>(*connection, wire::CutRequestT{}), 1s));
  }
}

}  // namespace floe::fuzz
