#include "linux/network/revocation_list.h"

#include <fcntl.h>
#include <openssl/pem.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/file_descriptor.h"
#include "base/system_error.h"
#include "linux/openssl_support.h"

namespace floe {
namespace {

using Bio = OpenSslPointer<BIO, BIO_free>;

/// Returns an empty string if the file is unreadable.
std::string read_pem_file(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

/// Returns the first list of `text`, with the entries of any further lists added.
Result<OpenSslPointer<X509_CRL, X509_CRL_free>> merge_lists(const std::string& text, const std::string& authority_text,
                                                            const CredentialPaths& credentials) {
  const Bio authority_file(BIO_new_mem_buf(authority_text.data(), static_cast<int>(authority_text.size())));
  const OpenSslPointer<X509, X509_free> authority(
      authority_file ? PEM_read_bio_X509(authority_file.get(), nullptr, nullptr, nullptr) : nullptr);
  const Bio input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  OpenSslPointer<X509_CRL, X509_CRL_free> merged;
  do {
    OpenSslPointer<X509_CRL, X509_CRL_free> list(PEM_read_bio_X509_CRL(input.get(), nullptr, nullptr, nullptr));
    if (!authority || !list || X509_CRL_verify(list.get(), X509_get0_pubkey(authority.get())) != 1) {
      return make_error(ErrorCode::kInvalidArgument, "cannot load the revocation list {}: {}",
                        credentials.revocation_list.native(), take_openssl_error());
    }
    if (!merged) {
      merged = std::move(list);
      continue;
    }
    const auto* entries = X509_CRL_get_REVOKED(list.get());
    for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
      FLOE_CHECK(X509_CRL_add0_revoked(merged.get(), X509_REVOKED_dup(sk_X509_REVOKED_value(entries, index))) == 1);
    }
  } while (text.find("-----BEGIN", text.size() - BIO_ctrl_pending(input.get())) != std::string::npos);
  return merged;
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

Result<absl::btree_set<NodeId>> parse_lists(const std::string& text, const std::string& authority_text,
                                            const CredentialPaths& credentials) {
  const auto list = merge_lists(text, authority_text, credentials);
  FLOE_RETURN_IF_ERROR(list);
  absl::btree_set<NodeId> nodes;
  const auto* entries = X509_CRL_get_REVOKED(list->get());
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    uint64_t serial_number = 0;
    ASN1_INTEGER_get_uint64(&serial_number, X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index)));
    nodes.insert(to_node_id(serial_number - get_serial_number(NodeId::kFirst)));
  }
  return nodes;
}

}  // namespace

Result<absl::btree_set<NodeId>> parse_revoked_nodes(const std::string& text, const CredentialPaths& credentials) {
  return parse_lists(text, read_pem_file(credentials.authority_certificate), credentials);
}

Result<RevocationList> RevocationList::load(const CredentialPaths& credentials) {
  RevocationList list(credentials);
  list.authority_text_ = read_pem_file(credentials.authority_certificate);
  FLOE_RETURN_IF_ERROR(list.update(read_pem_file(credentials.revocation_list)));
  return list;
}

Result<std::vector<NodeId>> RevocationList::update(const std::string& text) {
  const auto nodes = parse_lists(text, authority_text_, credentials_);
  FLOE_RETURN_IF_ERROR(nodes);
  std::vector<NodeId> added_nodes;
  std::ranges::set_difference(*nodes, nodes_, std::back_inserter(added_nodes));
  if (!added_nodes.empty() || text_.empty()) {
    text_ = std::ranges::includes(*nodes, nodes_) ? text : text + text_;
    nodes_.insert(added_nodes.begin(), added_nodes.end());
  }
  return added_nodes;
}

Result<> RevocationList::write_file() const {
  return replace_file(credentials_.revocation_list, text_, /*must_sync=*/true);
}

Result<> RevocationList::export_file(const std::filesystem::path& path) const {
  // etcd reads only one list, and does not check its signature.
  const auto list = merge_lists(text_, authority_text_, credentials_);
  FLOE_RETURN_IF_ERROR(list);
  const Bio output(BIO_new(BIO_s_mem()));
  if (!output || i2d_X509_CRL_bio(output.get(), list->get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot convert the revocation list {}: {}",
                      credentials_.revocation_list.native(), take_openssl_error());
  }
  return replace_file(path, get_memory_contents(*output), /*must_sync=*/false);
}

}  // namespace floe
