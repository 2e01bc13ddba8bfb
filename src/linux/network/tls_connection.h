#pragma once

#include <openssl/ssl.h>

#include <optional>
#include <span>
#include <vector>

#include "linux/network/credentials.h"
#include "linux/network/revocation_list.h"
#include "linux/network/tcp_socket.h"
#include "linux/openssl_support.h"
#include "tls/record_stream.h"

namespace floe {

using TlsContext = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

/// Configures mutual TLS 1.3 that trusts only the cluster's authority. Fails unless the certificate names `self`.
Result<TlsContext> create_tls_context(const CredentialPaths& credentials, NodeId self);

/// Makes later handshakes refuse the nodes that `revoked_nodes` then contains. It outlives them.
void refuse_revoked_nodes(SSL_CTX& context, RevocationList& revoked_nodes);

/// A TLS connection that never blocks. For one thread at a time.
///
/// OpenSSL runs the handshake and protects the first records. From `start_batching` on, tls::RecordCipher does, under
/// secrets from the session's exporter. Unlike asio::ssl::stream, it moves many records with one system call, and its
/// buffers belong to the thread, so an idle connection has none. Errors of the transport are kDisconnected, and errors
/// of TLS are kInvalidArgument.
class TlsConnection {
 public:
  enum class Role : uint8_t { kDialer, kAcceptor };

  /// The most bytes that one `receive` takes from the socket.
  static constexpr size_t kMaxReceiveSize = size_t{256} << 10;

  TlsConnection(SSL_CTX& context, TcpSocket socket, Role role);
  TlsConnection(const TlsConnection&) = delete;
  TlsConnection& operator=(const TlsConnection&) = delete;

  TcpSocket& get_socket() { return socket_; }

  // These four are for the time before `start_batching`.
  uint64_t get_sent_size() const { return BIO_number_written(SSL_get_wbio(ssl_.get())); }
  uint64_t get_received_size() const { return BIO_number_read(SSL_get_rbio(ssl_.get())); }

  /// Returns true once the TLS handshake is complete. Call `flush` afterwards, even after an error.
  Result<bool> continue_handshake();
  /// Returns the node that the peer's verified certificate names.
  Result<NodeId> get_peer() const;
  /// Fills `secret` with bytes that only the two ends can derive, and that no key of this session depends on.
  Result<> export_secret(std::span<std::byte> secret) const;

  /// Moves the socket to `context`, and changes the keys. Both ends call it after the same records. Until this call,
  /// `read` takes exactly the records that it needs from the socket; afterwards it decrypts only what `receive` has
  /// taken.
  void start_batching(asio::io_context& context);
  /// Returns the number of bytes that wait in the socket.
  size_t get_available_size();
  /// Takes up to `max_size` bytes from the socket and returns their count. The caller must then call `read` until it
  /// returns 0, or stop reading for good, before this thread receives on any connection.
  Result<size_t> receive(size_t max_size);
  /// Decrypts into `destination`, which is not empty. Returns the byte count, or 0 if more input is needed.
  Result<size_t> read(std::span<std::byte> destination);

  /// Encrypts `bytes`, and after `start_batching` coalesces consecutive writes into full records.
  void write(std::span<const std::byte> bytes);
  /// Sends what was written. Returns false if some remains: call it again when the socket is writable.
  Result<bool> flush();

 private:
  struct OutputBuffer {
    std::unique_ptr<std::byte[]> bytes;
    size_t capacity = 0;
  };

  static const BIO_METHOD* get_bio_method();
  /// The buffers that this thread's connections have finished with.
  static std::vector<OutputBuffer>& get_spare_outputs();
  int supply_ciphertext(std::span<std::byte> destination);
  /// Returns the end of the complete records, with room for `size` bytes beyond an open one.
  std::byte* reserve_output(size_t size);
  Result<size_t> receive_into(std::span<std::byte> destination);
  Result<> check_ssl_result(int result);

  TcpSocket socket_;
  OpenSslPointer<SSL, SSL_free> ssl_;  ///< Until `start_batching`, which creates the next two members.
  std::optional<tls::RecordWriter> writer_;
  std::optional<tls::RecordReader> reader_;
  std::span<std::byte> input_;
  /// The start of a record whose end is not yet received.
  std::vector<std::byte> partial_input_;
  OutputBuffer output_;
  size_t output_size_ = 0;  ///< Of the complete records.
  size_t output_position_ = 0;
  std::optional<Error> error_;  ///< Set where it cannot be returned: in an OpenSSL callback, or in `write`.
};

}  // namespace floe
