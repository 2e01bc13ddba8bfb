#include "linux/network/revocation_list.h"

#include <fcntl.h>
#include <openssl/pem.h>

#include <algorithm>

#include "base/file_descriptor.h"
#include "base/system_error.h"
#include "linux/openssl_support.h"

namespace floe {
namespace {

using Bio = OpenSslPointer<BIO, BIO_free>;

Result<absl::btree_set<NodeId>> read_revoked_nodes(const Bio& input, const CredentialPaths& credentials) {
  const Bio authority_file(BIO_new_file(credentials.authority_certificate.c_str(), "re"));
  const OpenSslPointer<X509, X509_free> authority(
      authority_file ? PEM_read_bio_X509(authority_file.get(), nullptr, nullptr, nullptr) : nullptr);
  const OpenSslPointer<X509_CRL, X509_CRL_free> list(
      input ? PEM_read_bio_X509_CRL(input.get(), nullptr, nullptr, nullptr) : nullptr);
  if (!authority || !list || X509_CRL_verify(list.get(), X509_get0_pubkey(authority.get())) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the revocation list {}: {}",
                      credentials.revocation_list.native(), take_openssl_error());
  }
  absl::btree_set<NodeId> nodes;
  const auto* entries = X509_CRL_get_REVOKED(list.get());
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    uint64_t serial_number = 0;
    ASN1_INTEGER_get_uint64(&serial_number, X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index)));
    nodes.insert(to_node_id(serial_number - get_serial_number(NodeId::kFirst)));
  }
  return nodes;
}

/// With `must_sync`, a power cut leaves the old list or the new one.
Result<> replace_file(const std::filesystem::path& path, const std::string& text, bool must_sync) {
  const std::string temporary_path = path.native() + ".new";
  const FileDescriptor file(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  if (!file || ::write(file.get(), text.data(), text.size()) != std::ssize(text) ||
      (must_sync && ::fsync(file.get()) != 0) || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error("replace {}", path.native());
  }
  return Ok{};
}

}  // namespace

Result<RevocationList> RevocationList::load(const CredentialPaths& credentials) {
  auto nodes = read_revoked_nodes(Bio(BIO_new_file(credentials.revocation_list.c_str(), "re")), credentials);
  FLOE_RETURN_IF_ERROR(nodes);
  RevocationList list(credentials);
  list.nodes_ = *std::move(nodes);
  return list;
}

Result<std::vector<NodeId>> RevocationList::update(const std::string& text) {
  const auto nodes = read_revoked_nodes(Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))), credentials_);
  FLOE_RETURN_IF_ERROR(nodes);
  std::vector<NodeId> added_nodes;
  std::ranges::set_difference(*nodes, nodes_, std::back_inserter(added_nodes));
  if (!added_nodes.empty()) {
    FLOE_RETURN_IF_ERROR(replace_file(credentials_.revocation_list, text, /*must_sync=*/true));
    nodes_.insert(added_nodes.begin(), added_nodes.end());
  }
  return added_nodes;
}

Result<> export_revocation_list(const CredentialPaths& credentials, const std::filesystem::path& path) {
  const Bio input(BIO_new_file(credentials.revocation_list.c_str(), "re"));
  const OpenSslPointer<X509_CRL, X509_CRL_free> list(
      input ? PEM_read_bio_X509_CRL(input.get(), nullptr, nullptr, nullptr) : nullptr);
  const Bio output(BIO_new(BIO_s_mem()));
  if (!list || !output || i2d_X509_CRL_bio(output.get(), list.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot convert the revocation list {}: {}",
                      credentials.revocation_list.native(), take_openssl_error());
  }
  return replace_file(path, get_memory_contents(*output), /*must_sync=*/false);
}

}  // namespace floe
